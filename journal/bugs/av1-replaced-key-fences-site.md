# AV1: a site with the newest key stayed fenced

- **Found by** model testers of the documented limits and of the operator's tools.
- **Symptom:** a site stayed fenced for good in two cases. `key replace` was killed, so its key file had both keys, and its disk was replaced later.
  Or all directories were restored from before its `key replace`.
- **Cause:** in the first case, the site used only the key that its cluster file named. In the second, it had deleted the key that its peers expected,
  and had no proof that the new one replaced it.
- **Fix:** a site also accepts datagrams under the newer key of its file, and answers each such peer under that. `key replace` signs the new public key
  with the old private one, by XEdDSA. A site that lacks the key in force sends those signatures to each peer that it cannot authenticate.
  A change no longer waits for a site whose key it leaves as it is, because two such sites kept each other from storing theirs.
- **Tests:** `TestSiteWithAnOldConfigurationSignsWithTheKeyThatAPeerUses`, `TestProofReplacesTheKeyOfARestoredConfiguration`,
  `TestOnlyTheAcceptedKeyCanNameASuccessor`, `FuzzProof`; in repro/security, interrupted_key_replace_fences_new_disk.py,
  backups_before_key_replacement_fence_site.py and backups_before_all_key_replacements.py.
- **Cost,** derived: the module filippo.io/edwards25519, and a line in the key file. Until its key is stored, such a site sends up to 8 proofs of at least
  141 bytes in a slot, outside the counts and the budget. No other site sends any.

## Options

| Option | Verdict |
|---|---|
| Alternate between the two keys while fenced | After an abandoned replacement, the site would be mute for half of every stall |
| A tag of the new key for each peer, under the old pair key | A peer that has replaced its own key since cannot verify it |
| Keep the old private key | The restore would silently undo the replacement |

A proof admits nobody new: whoever has the key in force can act as that site, and can run `key replace`. A key that an epoch states takes precedence over a proof.
A key from `key generate`, or from an earlier release, has no signature. For it, the [two runs](../site-keys.md#restored-backups-n509) remain
(repro/security/backups_before_generated_key_fence_site.py, an expected failure). The old private key is lost or deleted, so nothing at the site can sign. The origin of the change could sign the new key,
but the site could keep that signature only in its data directory, which the restore replaces: the service cannot write its key file, and is often not running during the change.

No fix exists for that remainder. In one run, the operator applies the output of `key generate`, and all directories are restored. In the other, a holder of the cluster key, such as a revoked site,
runs `key generate` for that id beside the same backup, and nothing is applied. Every directory, cluster file and datagram is equal, up to the random key. Admitting the first site admits the second.
A cluster file of the later epoch tells them apart, and the site then [runs](../../docs/security.md#restore-backups-that-precede-a-key-change).

A model-labelled review of the signature found that verification accepted keys of low order, and keys that are not reduced. Both are now refused
(`TestWeakKeysNeitherSignNorSucceed`). The signed message names neither the cluster nor the site, so a key must not be used twice.
