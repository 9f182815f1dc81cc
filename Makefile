# Each target first installs the Debian packages that it needs and that are missing.
.PHONY: build package test operator-test upgrade-test debian-test openstack-test demo lint clean

build:
	@scripts/install-packages build
	@scripts/build release installed_files

package:
	@scripts/install-packages build
	@scripts/build-package

# STAGES selects some of the stages of scripts/run-tests, as in `make test STAGES="unit cluster"`.
test:
	@scripts/install-packages build test
	@scripts/run-tests $(STAGES)

# Longer runs of the random operator than `make test` has time for. OPERATOR_SEED is the first seed.
OPERATOR_SEED ?= 1
operator-test:
	@scripts/install-packages build test
	@scripts/build release simulate installed_files
	@build/tests/simulate --operator --seed $(OPERATOR_SEED) --count 10000
	@/usr/bin/python3 -m pytest -q -n 4 tests/faults/test_random_operator.py \
		--operator-seeds $(OPERATOR_SEED):20 --fault-duration 120

# It builds the earlier releases from the git history, which `make test` has no time for.
upgrade-test:
	@scripts/install-packages build test
	@scripts/build release fencevol fault_shim
	@tests/upgrade/build-releases
	@/usr/bin/python3 -m pytest -q -n 4 tests/upgrade

# Needs root. It installs a Debian machine under build/, and runs that under emulation.
debian-test:
	@scripts/install-packages build test debian
	@scripts/build-package
	@tests/debian/build-image build/debian
	@/usr/bin/python3 -m pytest -q -n 4 tests/debian

# Needs root. It installs OpenStack under build/, and so is no part of `make test`.
openstack-test:
	@scripts/install-packages build test openstack
	@tests/openstack/run

demo: build
	@scripts/demo

lint:
	@$(MAKE) --no-print-directory test STAGES=lint

clean:
	rm -rf build
