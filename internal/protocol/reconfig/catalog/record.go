package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A record is the form of a configuration on disk and, compressed, on the wire:
//
//	format version (1) | state (1) | start slot (8, big-endian) | body
//	body: the document as JSON | line feed | attachment
//
// The hash is the first 8 bytes of the body's SHA-256. Only the origin encodes a body, so builds that know other fields agree on it.
const (
	recordVersion     = 1
	recordHeaderBytes = 10
)

// recordState is the second byte of a record.
type recordState = byte

const (
	statePending recordState = iota
	stateCommitted
	stateAbandoned
)

// document is part of the disk format, with the field names of model.Cluster.
type document struct {
	Epoch           uint32
	ProtocolVersion int
	Origin          model.NodeID
	Author          string
	// Cluster.Links holds each distinct link once, and LinkIndexes the index of each controller's.
	Cluster       model.Cluster
	LinkIndexes   []int
	Term          model.TermID            `json:",omitempty"`
	TermFirstSlot model.Slot              `json:",omitempty"`
	Predecessor   model.ConfigurationHash `json:",omitempty"`
	BaseHash      model.ConfigurationHash `json:",omitempty"`
	DropsInhibits bool                    `json:",omitempty"`
	EditedEpoch   uint32                  `json:",omitempty"`
}

func computeHash(body []byte) model.ConfigurationHash {
	digest := sha256.Sum256(body)
	return model.ConfigurationHash(max(1, binary.BigEndian.Uint64(digest[:])))
}

// encodeBody requires a valid cluster.
func encodeBody(configuration *model.Configuration) []byte {
	encoded := document{
		Epoch: configuration.Epoch, ProtocolVersion: configuration.ProtocolVersion, Origin: configuration.Origin, Author: configuration.Author,
		Cluster: configuration.Cluster, Term: configuration.Term, TermFirstSlot: configuration.TermFirstSlot,
		Predecessor: configuration.Predecessor, BaseHash: configuration.BaseHash,
		DropsInhibits: configuration.DropsInhibits, EditedEpoch: configuration.EditedEpoch,
	}
	// Equal cluster files must have equal hashes, and JSON tells an empty list from nil.
	policy := &encoded.Cluster.Policy
	policy.SheddableKilowatts, policy.ProposalCaps, encoded.Cluster.Links = slices.Concat(policy.SheddableKilowatts), slices.Concat(policy.ProposalCaps), nil
	for _, link := range configuration.Cluster.Links {
		index := slices.Index(encoded.Cluster.Links, link)
		if index < 0 {
			index, encoded.Cluster.Links = len(encoded.Cluster.Links), append(encoded.Cluster.Links, link)
		}
		encoded.LinkIndexes = append(encoded.LinkIndexes, index)
	}
	text, err := json.Marshal(encoded)
	if err != nil {
		panic(fmt.Sprintf("catalog: epoch=%d cannot be encoded, expected a valid cluster: %v", configuration.Epoch, err))
	}
	return slices.Concat(text, []byte("\n"), configuration.Attachment)
}

func encodeRecord(body []byte, state recordState, startSlot model.Slot) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{recordVersion, state}, uint64(startSlot)), body...)
}

// IsCommittedRecord returns the IsCommitted of a valid record.
func IsCommittedRecord(record []byte) bool { return record[1] == stateCommitted }

// ParseRecord decodes and validates a model.ConfigurationRecord.Encoded. The result's Attachment aliases record.
func ParseRecord(record []byte) (*model.Configuration, error) {
	if len(record) < recordHeaderBytes || len(record) > model.MaxConfigurationBytes || record[0] != recordVersion || record[1] > stateAbandoned || record[2] != 0 {
		return nil, fmt.Errorf("configuration record of %d bytes, expected at most %d with a header of version %d", len(record), model.MaxConfigurationBytes, recordVersion)
	}
	body := record[recordHeaderBytes:]
	text, attachment, _ := bytes.Cut(body, []byte("\n"))
	var decoded document
	err := json.Unmarshal(text, &decoded)
	if err == nil {
		err = decoded.expandAndValidate()
	}
	if err == nil {
		decoded.Cluster.CommandSites, err = parseCommandSites(attachment)
	}
	if err != nil {
		return nil, fmt.Errorf("configuration record: %w", err)
	}
	return &model.Configuration{
		Epoch: decoded.Epoch, Hash: computeHash(body), Origin: decoded.Origin, Term: decoded.Term, TermFirstSlot: decoded.TermFirstSlot,
		ConfigurationContent: model.ConfigurationContent{
			Cluster: decoded.Cluster, ProtocolVersion: decoded.ProtocolVersion, Attachment: attachment,
			Author:        decoded.Author,
			DropsInhibits: decoded.DropsInhibits,
			EditedEpoch:   decoded.EditedEpoch,
		},
		IsCommitted: record[1] == stateCommitted, IsAbandoned: record[1] == stateAbandoned,
		StartSlot: model.Slot(binary.BigEndian.Uint64(record[2:])), Predecessor: decoded.Predecessor, BaseHash: decoded.BaseHash,
	}, nil
}

// parseCommandSites returns the only field of an attachment that the engine reads. The key is absent if the list is empty.
func parseCommandSites(attachment []byte) (ids []model.NodeID, err error) {
	// The rest of an attachment can have megabytes.
	if _, value, found := bytes.Cut(attachment, []byte(`"CommandSites":`)); found {
		err = json.NewDecoder(bytes.NewReader(value)).Decode(&ids)
	}
	return ids, err
}

func (d *document) expandAndValidate() error {
	distinctLinks := d.Cluster.Links
	d.Cluster.Links = slices.Grow([]model.Link(nil), len(d.LinkIndexes))
	for _, index := range d.LinkIndexes {
		if index < 0 || index >= len(distinctLinks) {
			return fmt.Errorf("link index=%d, expected less than %d", index, len(distinctLinks))
		}
		d.Cluster.Links = append(d.Cluster.Links, distinctLinks[index])
	}
	if d.Epoch == 0 || len(d.Cluster.Committee) == 0 {
		return errors.New("the epoch or the committee is missing")
	}
	return d.Cluster.Validate()
}
