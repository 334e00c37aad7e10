#!/usr/bin/python3
"""Starts a cluster, runs a named scenario on it and prints the figures. See docs/benchmarking.md."""

# ruff: noqa: E402
import argparse
import resource
import signal
import sys
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from bench.fleet.command import add_fleet_commands, run_fleet_command
from bench.large.command import add_large_options, run_large_command
from bench.machine import MeasurementError
from bench.runner import run_scenario
from bench.scenarios import (
    applications,
    backup,
    capacity,
    commit,
    failover,
    feed,
    overload,
    peak,
    restart,
    router,
    shop,
    slow_follower,
    soak,
    standby,
    strings,
    write_rate,
)
from bench.settings import Settings, add_common_options, complete_settings
from bench.timeline.command import add_timeline_options, run_timeline_command

SCENARIOS = {
    "ssd": shop.SSD,
    "cached": shop.CACHED,
    "peers": shop.PEERS,
    "steady": shop.STEADY,
    "peak": peak.PEAK,
    "peak-faults": peak.FAULTS,
    "contended-row": peak.CONTENDED_ROW,
    "applications": applications.APPLICATIONS,
    "commit": commit.COMMIT,
    "strings": strings.STRINGS,
    "bill": commit.BILL,
    "log-faults": commit.LOG_FAULTS,
    "store-outage": commit.STORE_OUTAGE,
    "write-rate": write_rate.SHOP,
    "scattered-write-rate": write_rate.SCATTERED,
    "small-row-write-rate": write_rate.SMALL_ROWS,
    "incompressible-write-rate": write_rate.INCOMPRESSIBLE,
    "large-table-write-rate": write_rate.LARGE_TABLES,
    "cas-write-rate": write_rate.CONDITIONS,
    "checkpoint-rate": write_rate.CHECKPOINTS,
    "reads-during-writes": write_rate.READS,
    "sale-writes": write_rate.SALE,
    "slow-follower": slow_follower.SLOW_FOLLOWER,
    "capacity": capacity.CAPACITY,
    "restart": restart.RESTART,
    "failover": failover.FAILOVER,
    "standby": standby.STANDBY,
    "overload": overload.OVERLOAD,
    "recovery": overload.RECOVERY,
    "backup": backup.BACKUP,
    "feed": feed.FEED,
    "router-cost": router.COST,
    "router-faults": router.FAULTS,
    "router-failover": router.FAILOVER,
    "router-overload": router.OVERLOAD,
    "router-hot-table": router.HOT_TABLE,
    "router-half-fleet": router.HALF_FLEET,
    "router-logins": router.LOGINS,
    "soak": soak.SOAK,
}


def main() -> int:
    parser = argparse.ArgumentParser("bench/run.py", description=__doc__)
    commands = parser.add_subparsers(dest="name", required=True, metavar="SCENARIO")
    for name, scenario in SCENARIOS.items():
        command = commands.add_parser(name, help=scenario.purpose.replace("%", "%%"), description=scenario.purpose)
        add_common_options(command)
        scenario.add_options(command)
        command.set_defaults(**scenario.defaults)
    add_fleet_commands(commands.add_parser("fleet", help="many followers through faults, on one machine or several"))
    add_large_options(commands.add_parser("large", help="4 TB on SeaweedFS, served by a fleet on hundreds of machines"))
    add_timeline_options(commands.add_parser("timeline", help="where the time of fleet or large goes"))
    settings = parser.parse_args(namespace=Settings())

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    try:
        if settings.name == "fleet":
            return 0 if run_fleet_command(parser, settings) else 1
        if settings.name == "large":
            return 0 if run_large_command(parser, settings) else 1
        if settings.name == "timeline":
            run_timeline_command(settings)
            return 0
        complete_settings(parser, settings)
        return 0 if run_scenario(SCENARIOS[settings.name], settings) else 1
    except (MeasurementError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    sys.exit(main())
