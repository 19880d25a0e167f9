# N885 to N887: three messages misled the operator

**Found by** a model tester of the operator's tools, who followed the documents on real processes. Each script failed before its fix.

| ID | Showed as | Cause | Fix | Script |
|---|---|---|---|---|
| N885 | `record` called a removed site's intact directory truncated | It took every slot in the output journal for a stored one, but a site now adopts outputs without their decisions | Only an armed output proves its slot. The directory's own list of synced slots is unchanged | reports/record_calls_removed_site_truncated |
| N886 | After a restore, a later cluster file read as "of an earlier epoch", and its exemption was dropped silently | Any epoch that the controller lacked counted as earlier | A live controller raises the host problem `cluster_file`, and `config apply` names `--base-epoch` | configuration/restore_hides_later_cluster_file |
| N887 | A site with a new disk advised installing its replaced key | The text ignored the key file's proof of succession | With that proof, it says to keep the file, and names both remedies | security/new_disk_advises_replaced_key |

For N886, putting the file's table into force by itself would let any site's file change the cluster without an operator.

**Cost (derived):** no message, sync or format changes. For N885, the output journal no longer reveals a truncation that has lost only the slots of unarmed outputs.
For N886, a controller reports a cluster file of a later epoch only once it has been live, and an operator must apply that file. N887 changes only a text.
