"""Marks a volume in Nova's database as possibly outdated, from before a pivot until its record.

The mark is part of the old volume's connection information. So the write that records the new
volume also removes the mark, and so does `nova-manage volume_attachment refresh`. It outlives
nova-compute, libvirtd, the domain and the node.
"""

import json
from typing import Any

from nova.context import get_admin_context
from nova.exception import InvalidBDM
from nova.objects.block_device import BlockDeviceMappingList

MARK_KEY = "fencevol_swap_destination"


class UnrecordedSwap(InvalidBDM):  # type: ignore[misc]
    msg_fmt = (
        "Volume %(volume_id)s may have been swapped to disk %(name)s, which Nova has not recorded, "
        "so this action could revert its data. See 'Outages' in fencevol's OpenStack guide"
    )


def list_mappings(instance_uuid: str) -> list[Any]:
    mappings = BlockDeviceMappingList.get_by_instance_uuid(get_admin_context(), instance_uuid)
    return [mapping for mapping in mappings if mapping.is_volume]


def load_connection_info(mapping: Any) -> Any:
    return json.loads(mapping.connection_info or "null") or {}


def set_mark(instance_uuid: str, device: str, destination: str | None) -> None:
    """Removes the mark if `destination` is None."""
    [mapping] = [
        mapping
        for mapping in list_mappings(instance_uuid)
        if (mapping.device_name or "").rpartition("/")[2] == device
    ]
    mapping.connection_info = json.dumps({**load_connection_info(mapping), MARK_KEY: destination})
    mapping.save()


def check_connection_info(connection_info: Any) -> None:
    if destination := connection_info.get(MARK_KEY):
        raise UnrecordedSwap(volume_id=connection_info.get("serial"), name=destination)


def check_instance(instance_uuid: str) -> None:
    for mapping in list_mappings(instance_uuid):
        check_connection_info(load_connection_info(mapping))


def check_volume(volume_id: str) -> None:
    for mapping in BlockDeviceMappingList.get_by_volume(get_admin_context(), volume_id):
        check_connection_info(load_connection_info(mapping))
