package register_test

import (
	"bytes"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// addWorldFiles adds the files and the snapshots that a few random histories leave.
func addWorldFiles(f *testing.F) {
	for seed := range uint64(4) {
		w := newWorld(seed, noWeakening, &counts{})
		w.runHistory()
		holder := w.nodes[w.decided.committee[0]]
		f.Add(holder.EncodeFile())
		f.Add(w.sites[0].EncodeFile())
		f.Add(register.AppendReference(nil, w.decided.reference))
		if snapshot := holder.FindStored(w.decided.reference); snapshot != nil {
			f.Add([]byte(snapshot.GetEncoding()))
		}
	}
}

func FuzzParsersAcceptOnlyWhatEncodesAgain(f *testing.F) {
	addWorldFiles(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if snapshot, err := register.ParseSnapshot(encoded); err == nil {
			testutil.RequireEqual(t, "snapshot", snapshot.GetEncoding(), string(encoded))
		}
		file, err := register.ParseFile(encoded)
		if err != nil && (file.Site.State != register.Unknown || len(file.Feeders) > 0) {
			t.Errorf("file=%+v, expected only unknown states after the error %v", file, err)
		}
		reparsed, err := register.ParseFile(file.Encode())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "file", reparsed, file)
		stored := register.NewReplica(encoded).EncodeFile()
		testutil.RequireEqual(t, "replica", register.NewReplica(stored).EncodeFile(), stored)
		reference, rest := register.CutReference(encoded)
		if joined := append(register.AppendReference(nil, reference), rest...); !bytes.Equal(joined, encoded) {
			t.Errorf("reference and rest=%x, expected %x", joined, encoded)
		}
	})
}
