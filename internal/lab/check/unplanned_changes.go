package check

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// AddClusterFile adds a file that the header lacks. Records name it by digest, which no other file may have. It must add no controller.
func (t *EpochTable) AddClusterFile(file *model.Cluster, digest uint32) {
	t.files, t.digests, t.isRequested = append(t.files, file), append(t.digests, digest), append(t.isRequested, false)
}

// AddClusterFile is EpochTable.AddClusterFile. It requires history.Header.HasUnplannedChanges.
func (c *Checker) AddClusterFile(file *model.Cluster, digest uint32) {
	c.epochs.AddClusterFile(file, digest)
}
