"""The link rates and the fault victims that a workload selects."""

from pathlib import Path

import pytest

from harness.fault_plan import plan_faults
from harness.workload import Workload, load_workload

WORKLOAD_DIRECTORY = Path(__file__).parent.parent / "workloads"


def list_victims(workload: Workload) -> set[int]:
    plan = plan_faults(workload, set(workload.client_indexes))
    return {index for event in plan for index in event.host_indexes}


def test_habit_selection_spares_clients_and_always_on_hosts() -> None:
    workload = load_workload(WORKLOAD_DIRECTORY / "weekend.toml")
    victims = list_victims(workload)
    assert (len(victims), len(workload.always_on_indexes)) == (86, 70)
    assert victims.isdisjoint(workload.always_on_indexes | set(workload.client_indexes))


def test_always_on_selection_takes_only_always_on_hosts() -> None:
    override = 'fault=[{kind="power_off",at_s=1,count=10,selection="always_on"}]'
    workload = load_workload(WORKLOAD_DIRECTORY / "weekend.toml", [override])
    assert len(list_victims(workload) & workload.always_on_indexes) == 10


def test_index_peers_are_always_on_hosts_without_a_client() -> None:
    workload = load_workload(WORKLOAD_DIRECTORY / "weekend.toml", ["cluster.index_peer_count=9"])
    indexes = set(workload.index_peer_indexes)
    assert len(indexes) == 9
    assert indexes <= workload.always_on_indexes - set(workload.client_indexes)


def test_only_clients_get_the_client_link_factor() -> None:
    workload = load_workload(WORKLOAD_DIRECTORY / "fast_readers.toml")
    rates = {index: workload.get_link_mbit(index) for index in range(120)}
    assert [rates.pop(index) for index in workload.client_indexes] == [1000] * 3
    assert set(rates.values()) == {100}


@pytest.mark.parametrize(
    "override",
    [
        "cluster.always_on_fraction=1.5",
        "cluster.client_link_factor=0",
        "cluster.index_peer_count=2",
    ],
)
def test_value_out_of_range_is_refused(override: str) -> None:
    with pytest.raises(ValueError, match=override.removeprefix("cluster.").partition("=")[0]):
        load_workload(WORKLOAD_DIRECTORY / "weekend.toml", [override])
