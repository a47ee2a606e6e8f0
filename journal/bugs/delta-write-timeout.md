# A delta that took over 5 s to replicate never committed

- **Found by** an independent tester of size and load (a model): five replicas on 15 Mbit/s links, and a delta of 3.7 MB.
- **Cause.** `store_on_majority` gave every blob 5 s, and a push 10 s. Each retry sent the whole delta to every peer again, beside the earlier
  pushes, and every 3 s another replica joined. Reads from a peer had a total limit of 60 s.
- **Fix.** Transfers between replicas end only on lack of progress, as the clients' do. A push may stall for 5 s plus 0.1 s per MB, in which
  the peer hashes and fsyncs it. Concurrent pushes of one blob share one transfer. Before it sends a delta or record of 256 KiB or more, a
  replica asks the peer to confirm a copy, which the peer's own step or an earlier attempt may have stored. The peer verifies and rewrites
  that copy, because a readable file may not be durable yet. Release 0.6.0 answers `not_found`, and gets the blob.
- **Side effect avoided.** Without a total deadline, each batch in a paused peer's queue would stall in turn: about 40 s for a full queue. The
  first stall therefore fails all pushes that were queued before it.
- **Result.** The tester's case has a longest commit gap of 14 s; before, no commit came in 100 s.
- **Cost.** One more round trip for a large delta.
- **Tests.** The last two in `tests/store/test_peer_calls.py`.
