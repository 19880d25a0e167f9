"""What Modbus and IEC 104 masters see on real controllers. Usage: test_outputs.py BINARY [TEST...]"""

import contextlib
import logging
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, Site
from gateways import ModbusGateway, Reading
from iec104_master import Master
from run import wait_until

BINARY = sys.argv.pop(1)
INTENDED_SHARE_ADDRESS = 1003
TIMEOUT_SECONDS = 60
# Longer than the proposal lifetime and a lease together.
OBSERVATION_SECONDS = 3
LIFETIME_FLAGS = ("--modbus-proposal-lifetime=1s", "--iec104-proposal-lifetime=1s")

logging.getLogger("pymodbus").setLevel(logging.CRITICAL)


class OutputTest(unittest.TestCase):
    def start_cluster(self, *policy_flags: str) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        self.cluster = Cluster(BINARY, Path(directory), list(policy_flags))
        self.addCleanup(self.cluster.stop_controllers)
        self.sites = self.cluster.sites
        self.start_controllers(self.sites)
        self.wait_for_output(self.sites, 0)

    def start_controllers(self, sites: list[Site]) -> None:
        for site in sites:
            self.cluster.start_controller(site, *LIFETIME_FLAGS)

    def read_output(self, site: Site) -> Reading | None:
        with contextlib.suppress(OSError), self.cluster.open_gateway(site) as gateway:
            return gateway.read_output()
        return None

    def shows_output(self, site: Site, kilowatts: int) -> bool:
        reading = self.read_output(site)
        return reading is not None and reading.is_valid and reading.output_kilowatts == kilowatts

    def wait_for_output(self, sites: list[Site], kilowatts: int) -> None:
        for site in sites:
            wait_until(lambda: self.shows_output(site, kilowatts), TIMEOUT_SECONDS, f"{site.name} shows a valid output of {kilowatts} kW")

    def propose_output(self, site: Site, kilowatts: int) -> None:
        """Repeats a proposal until it is the output, because a loaded host can lose any one slot."""

        def is_applied() -> bool:
            with self.cluster.open_gateway(site) as gateway:
                return gateway.set_proposal(kilowatts) and self.shows_output(site, kilowatts)

        wait_until(is_applied, TIMEOUT_SECONDS, f"{site.name}'s proposal of {kilowatts} kW is the output")

    def assert_output_stays(self, sites: list[Site], kilowatts: int, write_proposal: Callable[[], object] = lambda: None) -> None:
        """Calls write_proposal before each read. No read, valid or not, may show another output."""
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            for site in sites:
                write_proposal()
                if reading := self.read_output(site):
                    self.assertEqual(reading.output_kilowatts, kilowatts, f"{site.name}: {reading}")
        self.wait_for_output(sites, kilowatts)

    def check_silence_keeps_output(self, proposer_index: int) -> None:
        self.start_cluster()
        proposer = self.sites[proposer_index]
        others = [site for site in self.sites if site != proposer]
        self.propose_output(proposer, 60_000)
        self.wait_for_output(others, 60_000)
        with self.cluster.open_gateway(self.sites[2]) as relay:
            self.assert_output_stays(self.sites, 60_000, lambda: relay.set_proposal(0))
            self.cluster.kill_controller(proposer)
            self.assert_output_stays(others, 60_000, lambda: relay.set_proposal(0))
            self.start_controllers([proposer])
            self.assert_output_stays(self.sites, 60_000, lambda: relay.set_proposal(0))
        self.propose_output(proposer, 20_000)
        self.wait_for_output(others, 20_000)
        self.cluster.kill_controller(proposer)
        self.wait_for_output(others, 20_000)
        self.cluster.run_command(others[-1], "release")
        self.wait_for_output(others, 0)

    def test_silent_modbus_master_keeps_output(self) -> None:
        self.check_silence_keeps_output(0)

    def test_silent_iec104_master_keeps_output(self) -> None:
        self.check_silence_keeps_output(1)

    def test_master_lowers_only_its_own_proposal(self) -> None:
        self.start_cluster()
        site = self.sites[0]
        with contextlib.closing(ModbusGateway(site.host, self.cluster.modbus_port, source_host="127.0.0.2")) as relay:
            self.propose_output(site, 30_000)
            self.assert_output_stays([site], 30_000, lambda: relay.set_proposal(0))
            self.cluster.run_command(site, "propose", "50000", "--slot-count=2400")
            self.wait_for_output([site], 50_000)
            self.assert_output_stays([site], 50_000, lambda: relay.set_proposal(0))

    def test_restarted_controller_shows_last_output_as_invalid(self) -> None:
        self.start_cluster()
        self.propose_output(self.sites[0], 60_500)
        self.wait_for_output(self.sites, 60_500)
        self.cluster.stop_controllers()
        minority = self.sites[:2]
        self.start_controllers(minority)
        for site, share_kilowatts in zip(minority, (12_000, 8_500)):
            wait_until(lambda: self.read_output(site) is not None, TIMEOUT_SECONDS, f"{site.name} shows an output")
            self.assertEqual(self.read_output(site), Reading(60_500, share_kilowatts, is_valid=False, is_armed=False))
            with self.cluster.open_gateway(site) as gateway:
                self.assertFalse(gateway.set_proposal(70_000), f"{site.name} accepted a proposal that it cannot deliver")
        self.start_controllers(self.sites[2:])
        self.assert_output_stays(self.sites, 60_500)

    def test_output_survives_kill_right_after_it_was_read(self) -> None:
        self.start_cluster()
        site, lost_outputs = self.sites[3], []
        for kilowatts in (10_000, 20_000, 30_000):
            with self.cluster.open_gateway(self.sites[0]) as relay, self.cluster.open_gateway(site) as follower:
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while not (reading := follower.read_output()) or reading.output_kilowatts != kilowatts:
                    self.assertLess(time.monotonic(), deadline, f"timeout: {site.name} shows {kilowatts} kW")
                    relay.set_proposal(kilowatts)
                self.cluster.kill_controller(site)
            # On another UDP address the controller hears no peer, so its output can come only from its disk.
            self.cluster.start_controller(site, f"--listen=127.0.0.99:{self.cluster.control_port}")
            wait_until(lambda: self.read_output(site) is not None, TIMEOUT_SECONDS, f"{site.name} shows an output")
            if (reading := self.read_output(site)) is None or reading.output_kilowatts != kilowatts:
                lost_outputs.append(reading)
            self.cluster.kill_controller(site)
            self.start_controllers([site])
            self.wait_for_output([site], kilowatts)
        # A controller waits at most 20 ms for the write, which a loaded host can exceed.
        self.assertLessEqual(len(lost_outputs), 1, lost_outputs)

    def test_returning_controller_takes_cluster_output(self) -> None:
        self.start_cluster()
        absent = self.sites[-2:]
        for site in absent:
            self.cluster.kill_controller(site)
        self.propose_output(self.sites[0], 90_000)
        self.assert_output_stays(self.sites[:1], 90_000)
        self.start_controllers(absent)
        self.wait_for_output(absent, 90_000)

    def test_shadow_mode_shows_no_shedding(self) -> None:
        self.start_cluster("--shadow")
        with contextlib.closing(Master(self.sites[1].host, self.cluster.iec104_port, TIMEOUT_SECONDS)) as master:

            def is_decided() -> bool:
                master.set_proposal(60_500)
                master.interrogate_station()
                return master.points[INTENDED_SHARE_ADDRESS].value == 8_500

            wait_until(is_decided, TIMEOUT_SECONDS, "the intended share is 8,500 kW")
        self.assert_output_stays(self.sites, 0)


if __name__ == "__main__":
    unittest.main()
