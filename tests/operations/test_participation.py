"""Enrolment stops no commit, and f covers the trainers that take part."""

import functools

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import change_roster, create_trainer_config
from volary import Trainer
from volary.identity.roster import MAX_MEMBER_COUNT, add_members, check_member_count, revoke_members
from volary.protocol.chain import Seal
from volary.protocol.errors import InputError, RefusalError
from volary.protocol.participation import find_seal_errors, is_trainer_waiting, select_participation
from volary.protocol.roster import Member, Parameters, Role, Roster, get_bank

pytestmark = pytest.mark.integration


def create_trainers(count, prefix="bank"):
    return {f"{prefix}{index}/trainer": Member(Role.TRAINER, ("0" * 64,)) for index in range(count)}


def grow_roster(parameters, old_count, new_count):
    return add_members(Roster(0, None, parameters, create_trainers(old_count)), create_trainers(new_count, "new"))


def select_parameters(roster, started_ids):
    return select_participation(roster, started_ids).parameters


def list_merged_trainers(roster, started_ids):
    waiting = select_participation(roster, started_ids).waiting_indices
    return [key for key in started_ids if key in roster.members and not is_trainer_waiting(key, roster, waiting)]


@pytest.mark.parametrize("enrolment_size", [1, 7, 200])
@pytest.mark.parametrize(("initial", "old_count"), [((4, 1), 5), ((4, 1), 0), ((1, 0), 2), ((30, 1), 30), ((7, 3), 8)])
def test_parameters_rise_with_the_started_trainers_and_never_need_another(initial, old_count, enrolment_size):
    roster, added = Roster(0, None, Parameters(*initial), create_trainers(old_count)), create_trainers(200, "new")
    for start in range(0, len(added), enrolment_size):
        roster = add_members(roster, dict(list(added.items())[start : start + enrolment_size]))
    member_ids, previous = list(roster.members), initial
    for count in range(len(member_ids) + 1):
        parameters = select_parameters(roster, started_ids := {*member_ids[:count], "revoked/trainer"})
        merged_count = len(list_merged_trainers(roster, started_ids))
        buffer_size, byzantine_count = parameters.buffer_size, parameters.max_byzantine_count
        assert buffer_size >= previous[0] and byzantine_count >= max(previous[1], merged_count // 10)
        assert 2 * byzantine_count < buffer_size <= max(initial[0], merged_count)
        assert merged_count == count or (enrolment_size > 1 and 2 * count <= len(member_ids))
        previous = buffer_size, byzantine_count
    assert previous == (roster.parameters.buffer_size, roster.parameters.max_byzantine_count)


@pytest.mark.parametrize("honest_count", range(0, 86, 5))
def test_f_covers_a_tenth_of_the_enrolled_trainers_that_starts_first(honest_count):
    roster, compromised = grow_roster(Parameters(4, 1), 5, 95), create_trainers(10, "new")
    started_ids = create_trainers(5) | create_trainers(len(compromised) + honest_count, "new")
    merged_compromised = compromised.keys() & list_merged_trainers(roster, started_ids)
    assert select_parameters(roster, started_ids).max_byzantine_count >= len(merged_compromised)
    assert bool(merged_compromised) == (len(started_ids) >= 50)


@pytest.mark.parametrize("honest_count", range(0, 176, 5))
def test_trainers_that_send_one_update_and_leave_stop_no_commit(honest_count):
    roster, departed = grow_roster(Parameters(4, 1), 5, 195), create_trainers(20, "new")
    started_ids = create_trainers(5) | create_trainers(len(departed) + honest_count, "new")
    running = set(list_merged_trainers(roster, started_ids)) - departed.keys()
    assert select_parameters(roster, started_ids).buffer_size <= len(running)


def add_banks_separately(bank_count):
    additions = [{key: member} for key, member in create_trainers(bank_count, "new").items()]
    return functools.reduce(add_members, additions, Roster(0, None, Parameters(4, 1), create_trainers(5)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/participation.md")
def test_f_covers_a_tenth_of_the_separately_added_banks_that_starts_first():
    roster, compromised = add_banks_separately(95), create_trainers(10, "new")
    merged_compromised = compromised.keys() & list_merged_trainers(roster, create_trainers(5) | compromised)
    assert select_parameters(roster, create_trainers(5) | compromised).max_byzantine_count >= len(merged_compromised)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/participation.md")
def test_separately_added_banks_that_send_one_update_and_leave_stop_no_commit():
    assert (
        select_parameters(add_banks_separately(195), create_trainers(5) | create_trainers(20, "new")).buffer_size <= 5
    )


def test_single_bank_does_not_wait_for_an_enrolment_that_never_starts():
    bank = {f"later/trainer{index}": Member(Role.TRAINER, ("0" * 64,)) for index in range(6)}
    roster, running = add_members(grow_roster(Parameters(4, 1), 5, 1000), bank), [*create_trainers(5), "later/trainer0"]
    assert list_merged_trainers(roster, [*running, *create_trainers(30, "new")]) == running


def test_enrolment_takes_part_once_a_later_one_supplies_the_trainers():
    roster = add_members(grow_roster(Parameters(4, 1), 5, 100), later := create_trainers(1000, "later"))
    started_ids = create_trainers(5) | create_trainers(10, "new")
    assert select_participation(roster, started_ids).waiting_indices == (0,)
    assert select_participation(roster, started_ids | later).waiting_indices == ()


@pytest.mark.parametrize(("old_count", "joint_count", "started_count"), [(0, 100, 42), (5, 94, 40), (3, 97, 37)])
def test_bank_that_starts_later_does_not_displace_an_enrolment(old_count, joint_count, started_count):
    bank = {f"later/trainer{index}": Member(Role.TRAINER, ("0" * 64,)) for index in range(6)}
    roster = add_members(grow_roster(Parameters(4, 1), old_count, joint_count), bank)
    started_ids, byzantine_count = [*create_trainers(old_count), *create_trainers(started_count, "new")], 0
    for count in range(len(bank) + 1):
        parameters, waiting = select_participation(roster, started_ids + list(bank)[:count], byzantine_count)
        byzantine_count = parameters.max_byzantine_count
        assert not waiting and byzantine_count >= 9 and parameters.buffer_size <= len(started_ids) + count


def test_sealed_f_admits_no_enrolment_that_cannot_fill_its_buffer_or_is_not_needed():
    roster = add_members(grow_roster(Parameters(4, 1), 5, 1000), later := create_trainers(95, "later"))
    assert select_participation(roster, create_trainers(5) | create_trainers(394, "new"), 100).waiting_indices == (0,)
    started_ids = create_trainers(5) | create_trainers(400, "new") | later
    assert select_participation(roster, started_ids, 10).waiting_indices == (0,)


def test_second_enrolment_and_revocation_keep_the_minimum():
    roster = add_members(grow_roster(Parameters(8, 2), 20, 50), create_trainers(50, "later"))
    assert select_parameters(roster, create_trainers(20)) == Parameters(8, 2)
    assert select_parameters(revoke_members(roster, create_trainers(15)), create_trainers(20)) == Parameters(8, 2)


@pytest.mark.parametrize(
    ("buffer_size", "byzantine_count", "is_valid"),
    [(8, 2, True), (16, 4, True), (4, 1, False), (8, 1, False), (7, 2, False), (8, 4, False), (20, 5, False)],
)
def test_seal_must_cover_the_started_trainers(buffer_size, byzantine_count, is_valid):
    roster = replace(grow_roster(Parameters(4, 1), 5, 35), enrolments=UNSET)
    seal = Seal(1, 0, b"", 0, "", buffer_size, byzantine_count, 128, "default", 1, 0.0)
    assert (not find_seal_errors(seal, roster, list(roster.members)[:20])) == is_valid


@pytest.mark.parametrize(
    ("parameters", "waiting", "is_valid"),
    [((4, 1), ("enrolment:0",), True), ((8, 2), UNSET, False), ((16, 4), UNSET, True)],
)
def test_seal_must_cover_a_whole_enrolment_unless_it_waits(parameters, waiting, is_valid):
    roster = grow_roster(Parameters(4, 1), 5, 35)
    seal = Seal(1, 0, b"", 0, "", *parameters, 128, "default", 1, 0.0, deferred_ids=waiting)
    assert (not find_seal_errors(seal, roster, list(roster.members)[:6])) == is_valid


@pytest.mark.parametrize(
    "cluster", [{"trainer_ids": list(create_trainers(21)), "parameters": Parameters(4, 1, rule="mean")}], indirect=True
)
def test_enrolment_is_rejected_until_enough_have_started(cluster, run_volary):
    trainer_ids, members = cluster.trainer_ids, cluster.consortium.roster.members
    cluster.call(change_roster(cluster, functools.partial(revoke_members, member_ids=trainer_ids[4:])))
    cluster.call(
        change_roster(cluster, lambda roster: add_members(roster, {key: members[key] for key in trainer_ids[4:]}))
    )

    async def submit_and_commit(new_ids, base_version):
        clients = [await cluster.connect(trainer) for trainer in new_ids]
        updates = [cluster.create_update(trainer, 1, base_version) for trainer in new_ids]
        acknowledgements = [
            await client.submit_update(*update) for client, update in zip(clients, updates, strict=True)
        ]
        seal, admin = (await cluster.commit_versions()).manifest.seal, await cluster.connect(cluster.admin_id)
        return seal.buffer_size, {(await admin.get_outcome(item.update_id)).reason for item in acknowledgements}

    cluster.call(cluster.commit_versions())
    assert cluster.call(submit_and_commit(trainer_ids[4:9], 1)) == (4, {"enrolment_waiting"})
    assert "5 of 17 trainers that were added together have started" in (text := run_volary("status admin.toml"))
    assert "until 1 more do" in text
    assert cluster.call(submit_and_commit(trainer_ids[9:13], 2)) == (8, {None})
    assert "added together" not in run_volary("status admin.toml")
    assert "Audit passed" in run_volary("audit aggregator.toml")


async def test_trainers_that_send_once_do_not_displace_an_enrolment(tmp_path):
    trainer_ids = list(create_trainers(24))
    async with Cluster(tmp_path, trainer_ids=trainer_ids, parameters=Parameters(4, 1, rule="mean")) as cluster:
        members, view = cluster.consortium.roster.members, cluster.replicas[0].ledger.view
        await change_roster(cluster, functools.partial(revoke_members, member_ids=trainer_ids[4:]))
        await change_roster(cluster, lambda roster: add_members(roster, {key: members[key] for key in trainer_ids[4:]}))

        async def submit_update(trainer, sequence, base_version):
            await (await cluster.connect(trainer)).submit_update(
                *cluster.create_update(trainer, sequence, base_version)
            )

        # The margin for K = 8 is 10 started trainers. It applies once 4 others can fill a buffer of their own.
        for trainer in trainer_ids[4:12]:
            await submit_update(trainer, 1, 0)
        await wait_until(lambda: view.head.version == 1)
        await change_roster(cluster, functools.partial(revoke_members, member_ids=trainer_ids[4:7]))
        for trainer in trainer_ids[:4]:
            await submit_update(trainer, 1, 1)
        for trainer in trainer_ids[7:11]:
            await submit_update(trainer, 2, 1)
        await wait_until(lambda: view.head.version == 2)
        assert (view.seal.buffer_size, view.seal.waiting_enrolments, view.participation.waiting) == (8, (), ())


async def test_commits_continue_and_a_burst_of_new_trainers_is_covered(tmp_path):
    trainer_ids = list(create_trainers(21))
    async with Cluster(tmp_path, trainer_ids=trainer_ids, parameters=Parameters(4, 1, rule="mean")) as cluster:
        members, ledger = cluster.consortium.roster.members, cluster.replicas[0].ledger
        await change_roster(cluster, functools.partial(revoke_members, member_ids=trainer_ids[5:]))
        await change_roster(cluster, lambda roster: add_members(roster, {key: members[key] for key in trainer_ids[5:]}))
        assert ledger.view.roster.parameters.buffer_size == 8
        assert (await cluster.commit_versions(2)).manifest.seal.buffer_size == 4

        # The seal is computed from a view that precedes the first updates of the other trainers.
        async def submit_burst():
            for trainer in trainer_ids[4:]:
                await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer, 1, 2))

        async def write_after_burst(*arguments):
            ledger._write = write
            await submit_burst()
            return await write(*arguments)

        write, ledger._write = ledger._write, write_after_burst
        await cluster.commit_versions()
        await wait_until(
            lambda: len(cluster.replicas[0].chain.get_recent_versions(2)) == 2 and ledger.view.head.version == 4
        )
        await cluster.replicas[0].chain.catch_up()
        versions = cluster.replicas[0].chain.get_recent_versions(2)
        assert [(len(record.merged), item.seal.max_byzantine_count) for item, record in versions] == [(4, 1), (17, 2)]
        assert (await (await cluster.connect(cluster.admin_id)).get_status()).parameters.buffer_size == 8


def test_one_command_enrols_many_banks_with_one_roster(cluster, run_volary):
    for index in range(8):
        run_volary(f"consortium request new{index}/a new{index}/b --output-directory requests/new{index}")
    text = run_volary("consortium add admin.toml requests")
    assert "Roster 1: 20 trainers, K = 8, f = 2" in text and "from K = 3" in text
    assert cluster.call(cluster.commit_versions()).manifest.seal.buffer_size == 3
    assert "of K = 3 updates" in run_volary("status admin.toml")
    run_volary("audit admin.toml", exit_code=3)
    run_volary("consortium set admin.toml -f 2")
    assert "of K = 8 updates" in run_volary("status admin.toml")


def test_request_in_the_directory_of_another_bank_enrols_nobody(cluster, run_volary):
    run_volary("consortium request north/a --output-directory requests/north")
    run_volary("consortium request north/b --output-directory requests/south")
    with pytest.raises(InputError, match="not of bank south"):
        run_volary("consortium add admin.toml requests")
    assert "north/a" not in run_volary("consortium show admin.toml")


def test_roster_beyond_the_limit_is_refused_but_can_shrink(cluster):
    members = create_trainers(MAX_MEMBER_COUNT, "new")
    with pytest.raises(InputError, match="the limit is 10,000"):
        add_members(cluster.consortium.roster, members)
    with pytest.raises(RefusalError, match="the limit is 10,000"):
        cluster.call(change_roster(cluster, lambda roster: replace(roster, members=roster.members | members)))
    stored = Roster(0, None, Parameters(4, 1), create_trainers(MAX_MEMBER_COUNT + 2))
    check_member_count(revoke_members(stored, ["bank0/trainer"]), stored)


def test_trainer_counts_the_banks_that_have_trainers(cluster):
    members = {f"later/trainer{index}": Member(Role.TRAINER, (str(index) * 64,)) for index in range(2)}
    cluster.call(change_roster(cluster, lambda roster: add_members(roster, members)))
    with Trainer(
        create_trainer_config(cluster), cluster.layout.split(np.zeros(cluster.layout.size, np.float32))
    ) as trainer:
        trainer.synchronize()
        assert trainer.bank_count == len(set(map(get_bank, cluster.trainer_ids))) + 1 == trainer.trainer_count - 1
