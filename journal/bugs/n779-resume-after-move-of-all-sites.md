# N779: after a move of all sites, `resume` started a second cluster

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom:** every site had moved, and the hosts kept their old addresses too. Two lost their disks and started with the installed cluster file. `resume` gave a valid 0 kW beside a site that held the order.
- **Cause:** each side sent only to addresses on which the other did not listen, so the announcement of [SP1](sp1-second-cluster.md) never arrived.
- **Fix:** an announcement also goes to one of the receiver's addresses in the held epochs, in turn, unless a controller has that address now.
- **Test:** repro/resume/resume_after_move_of_all_sites.py.
- **Cost:** one small datagram more for each announcement to an absent site that has moved. It can reach a host that has taken over the address.
- **What is left:** an address of an epoch that the sender no longer holds.
