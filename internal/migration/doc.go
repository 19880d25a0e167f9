// Package migration converts the data directories of released versions to storage.FormatVersion. It holds the readers
// of their formats, so that neither the engine nor package storage needs them.
//
//	Version  Release  Differs from the next in
//	1        9b27cf8  no output states, and no committee file
//	2        b1f4541  output states with a table of holds; no configurations, and no record of the retention
//	3        bdbd3e2  vote files padded with zeros; no checkpoint, and no file of transitions
//	5        1fb2fd03 output states with a floor, request files, and other layouts of those two files
//	6        55b1d67d nothing but the version; the next one can store values that it would misread
//	7        f25f110d inhibits by point and name, with digests at other sites instead of the register
//
// Configurations are never rewritten, because votes and peers name them by the hash of their bytes. Each later setting
// has its default as its zero value. The history and the output journal hold no output states, and stay as they are.
// Package storage therefore decodes the history cells of version 1 itself.
package migration
