"""Makes the end of a volume swap wait for Cinder.

After the pivot, Nova makes three calls to Cinder. If one fails, Nova keeps the old volume in its
records, and the instance needs an operator. The wait has no timeout, and holds the instance's lock.
"""

import functools
import time
import weakref
from collections.abc import Callable
from typing import Any

from cinderclient import exceptions as client_exceptions
from nova.exception import CinderConnectionFailed
from nova.volume import cinder
from oslo_log import log

from fencevol_openstack import swap_marks

RETRY_INTERVAL = 2.0
LOG = log.getLogger(__name__)
# The request contexts of the swaps that have pivoted.
PIVOTED_CONTEXTS: "weakref.WeakSet[Any]" = weakref.WeakSet()


def is_outage(error: Exception) -> bool:
    if isinstance(error, client_exceptions.ClientException):
        return bool(error.code >= 500)
    return isinstance(error, CinderConnectionFailed)


def retry_call(function: Callable[..., Any], *arguments: Any) -> Any:
    while True:
        try:
            return function(*arguments)
        except Exception as error:
            if not is_outage(error):
                raise
            LOG.warning("A volume swap waits for Cinder: %s", error)
        time.sleep(RETRY_INTERVAL)


def complete_migration(
    function: Callable[..., Any], api: Any, context: Any, old_id: str, new_id: str, error: bool
) -> Any:
    """Sends the request at most once, because a second one would exchange the volumes again."""

    def get_migration_status() -> Any:
        return retry_call(api.get, context, old_id).get("migration_status")

    is_migration = get_migration_status() == "migrating"
    try:
        return function(api, context, old_id, new_id, error)
    except Exception as failure:
        if error or not (is_migration and is_outage(failure)):
            raise
    while get_migration_status() != "success":
        LOG.warning("A volume swap waits for the migration of volume %s to %s", old_id, new_id)
        time.sleep(RETRY_INTERVAL)
    return {"save_volume_id": old_id}


def wrap_method(name: str, wrapper: Callable[..., Any]) -> None:
    function = getattr(cinder.API, name)

    @functools.wraps(function)
    def call_cinder(api: Any, context: Any, *arguments: Any, **options: Any) -> Any:
        call = functools.partial(wrapper, function) if context in PIVOTED_CONTEXTS else function
        return call(api, context, *arguments, **options)

    setattr(cinder.API, name, call_cinder)


def report_completion(
    api: Any, context: Any, old_id: str, new_id: str, error: bool = False,
    function: Callable[..., Any] = cinder.API.migrate_volume_completion,
) -> Any:
    """Cinder deletes the new volume after an error, so the old one must be the current one."""
    if error:
        swap_marks.check_volume(old_id)
    return function(api, context, old_id, new_id, error)


def wrap_cinder_calls() -> None:
    cinder.API.migrate_volume_completion = report_completion
    wrap_method("attachment_complete", retry_call)
    wrap_method("attachment_delete", retry_call)
    wrap_method("migrate_volume_completion", complete_migration)
