"""Lookups in etcd's WAL."""

import random

import pytest

from tests.store.test_supervisor_directory import LogWriter, encode_frame, encode_message
from volary.store.supervisor import wal
from volary.store.supervisor.wal_search import WalSearch


@pytest.mark.parametrize("seed", range(20))
def test_search_returns_the_entries_that_no_leader_replaced(tmp_path, seed):
    generator, writer = random.Random(seed), LogWriter(tmp_path)
    terms, term, commit_index = [], 1, 0
    for _ in range(300):
        if (choice := generator.random()) < 0.1:
            term += 1
            del terms[generator.randint(commit_index, len(terms)) :]
        elif choice < 0.2:
            commit_index = generator.randint(commit_index, len(terms))
            writer.append_commit(term, commit_index)
        elif choice < 0.22:
            writer.start_segment(len(terms) + 1)
        terms.append(term)
        writer.append_entry(term, len(terms), generator.randint(1, 200))
    with writer.path.open("ab") as file:
        file.write(encode_frame(wal._ENTRY, 1, b"torn" * 20)[:40])
    search = WalSearch(tmp_path)
    assert [search.read_entries(index + 1, index + 1)[0].term for index in range(len(terms))] == terms
    assert not search.read_entries(len(terms) + 1, len(terms) + 1)


def test_entries_that_a_leader_replaced_are_not_read_as_committed():
    entries = []

    def append_record(record_type, integers):
        wal._update_entries(entries, record_type, encode_message(integers))
        return [(entry.term, entry.log_index) for entry in entries]

    for log_index in (7, 8, 9):
        append_record(wal._ENTRY, {2: 1, 3: log_index})
    assert append_record(wal._ENTRY, {2: 2, 3: 8}) == [(1, 7), (2, 8)]
    assert append_record(wal._SNAPSHOT, {1: 7, 2: 1}) == [(1, 7), (2, 8)]
    assert append_record(wal._SNAPSHOT, {1: 8, 2: 3}) == []
    assert append_record(wal._ENTRY, {2: 3, 3: 9}) == [(3, 9)]
    assert append_record(wal._SNAPSHOT, {1: 50, 2: 3}) == []
