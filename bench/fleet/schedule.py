"""What happens to which follower in which second. Every machine computes the same schedule from the same options."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

Action = Literal["start", "start-diskless", "kill", "terminate", "delete-disk", "pause", "throttle", "resume"]

# The length of each phase, or for rolling-restart of each follower's turn.
PHASE_SECONDS = {
    "warm-up": 15,
    "baseline": 15,
    "restart": 20,
    "empty-restart": 20,
    "diskless-restart": 20,
    "kill": 15,
    "pause": 15,
    "slow": 15,
    "external": 20,
    "primary-restart": 20,
    "log-restart": 20,
    "cache-kill": 15,
    "cache-pause": 15,
    "rolling-restart": 5,
    "add": 20,
    "remove": 30,
    "disk-loss": 60,
    "cold-start": 60,
}
SINGLE_FAULTS: dict[str, tuple[Action, Action]] = {
    "kill": ("kill", "start"),
    "pause": ("pause", "resume"),
    "slow": ("throttle", "resume"),
}
RESTART_DELAY_S = 1
REMOVED_FOLLOWER_COUNT = 2
SETUP_SECOND = -(10**6)  # As early as possible.


class NodeName(NamedTuple):
    role: Literal["primary", "follower", "cache", "log"]
    number: int

    def __str__(self) -> str:
        return f"{self.role}-{self.number}"


PRIMARY = NodeName("primary", 0)
STANDBY = NodeName("primary", 1)  # A promotable follower without readers.


@dataclass(frozen=True)
class Event:
    second: int
    node: NodeName
    action: Action


@dataclass(frozen=True)
class Target:
    """The follower's reads of the seconds from `start` to before `end` are not among those of the other followers."""

    follower: int
    start: int
    end: int


@dataclass
class Phase:
    name: str
    start: int
    end: int
    targets: list[Target] = field(default_factory=list)


@dataclass
class Schedule:
    initial_follower_count: int
    phases: list[Phase] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)

    @property
    def end(self) -> int:
        return self.phases[-1].end if self.phases else 0

    def list_events(self, node: NodeName) -> list[Event]:
        return [event for event in self.events if event.node == node]

    def add_steps(self, node: NodeName, start: int, *steps: tuple[int, Action]) -> None:
        """Each step has its delay from `start`."""
        self.events += [Event(start + delay, node, action) for delay, action in steps]

    def add_fault(self, follower: int, start: int, end: int, *steps: tuple[int, Action]) -> None:
        self.phases[-1].targets.append(Target(follower, start, end))
        self.add_steps(NodeName("follower", follower), start, *steps)

    def list_followers(self) -> list[int]:
        return sorted({event.node.number for event in self.events if event.node.role == "follower"})

    def list_running_followers(self) -> list[int]:
        last_events = (self.list_events(NodeName("follower", follower))[-1] for follower in self.list_followers())
        return [event.node.number for event in last_events if event.action != "terminate"]


def add_phase(schedule: Schedule, name: str, seconds: int, follower_count: int, added_count: int) -> None:
    running = schedule.list_running_followers()
    start = schedule.end
    end = start + seconds * (len(running) if name == "rolling-restart" else 1)
    schedule.phases.append(Phase(name, start, end))
    if name in {"baseline", "warm-up"}:
        return
    if name in {"add", "cold-start"}:
        first_index = len(schedule.list_followers())
        for follower in range(first_index, first_index + (added_count if name == "add" else follower_count)):
            schedule.add_fault(follower, start, end, (0, "start"))
    elif name == "rolling-restart":
        for follower, second in zip(running, range(start, end, seconds), strict=True):
            schedule.add_fault(follower, second, second + seconds, (0, "terminate"), (RESTART_DELAY_S, "start"))
    elif name == "remove":
        for follower in running[:REMOVED_FOLLOWER_COUNT]:
            schedule.add_fault(follower, start, end, (0, "terminate"))
    elif name in {"empty-restart", "disk-loss"}:
        for follower in running if name == "disk-loss" else running[-1:]:
            schedule.add_fault(follower, start, end, (0, "kill"), (0, "delete-disk"), (RESTART_DELAY_S, "start"))
    elif name == "diskless-restart":
        schedule.add_fault(running[-1], start, end, (0, "kill"), (RESTART_DELAY_S, "start-diskless"))
    elif name == "restart":
        schedule.add_fault(running[0], start, end, (0, "kill"), (RESTART_DELAY_S, "start"))
    elif name in {"primary-restart", "log-restart"}:
        schedule.add_steps(
            PRIMARY if name == "primary-restart" else NodeName("log", 0), start, (0, "kill"), (RESTART_DELAY_S, "start")
        )
    elif name.startswith("cache-"):
        fault, repair = SINGLE_FAULTS[name.removeprefix("cache-")]
        schedule.add_steps(NodeName("cache", 0), start, (0, fault), (seconds * 2 // 3, repair))
    elif name.startswith("external"):
        schedule.add_fault(running[0], start, end)
    else:
        fault, repair = SINGLE_FAULTS[name]
        follower = running[list(SINGLE_FAULTS).index(name) % len(running)]
        schedule.add_fault(follower, start, end, (0, fault), (seconds * 2 // 3, repair))


def create_schedule(
    phases: Sequence[tuple[str, int]], follower_count: int, added_count: int, other_nodes: Sequence[NodeName]
) -> Schedule:
    """Second 0 is the start of the first phase. The followers start before it, unless a phase is cold-start."""
    schedule = Schedule(0 if any(name == "cold-start" for name, _ in phases) else follower_count)
    nodes = [PRIMARY, *(NodeName("follower", index) for index in range(schedule.initial_follower_count))]
    schedule.events = [Event(SETUP_SECOND, node, "start") for node in [*nodes, *other_nodes]]
    for name, seconds in phases:
        if (role := name.partition("-")[0]) in {"cache", "log"} and all(node.role != role for node in other_nodes):
            raise ValueError(f"the phase {name} needs --{role}-nodes")
        if name not in {"warm-up", "baseline", "add", "cold-start"} and not schedule.list_running_followers():
            raise ValueError(f"no follower runs in the phase {name}")
        add_phase(schedule, name, seconds, follower_count, added_count)
    return schedule
