package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// clientTimeout exceeds changeLimit, so that a slow change is measured.
const clientTimeout = 2 * changeLimit

// runBinary returns the standard output of a gridpact command.
func (c *cluster) runBinary(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), clientTimeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, c.options.binary, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("gridpact %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return output, nil
}

// runClient runs a gridpact command against controller, and decodes its JSON output into reply.
func (c *cluster) runClient(controller int, reply any, arguments ...string) error {
	output, err := c.runBinary(append(arguments, "--json", "--address", c.getNode(controller).url)...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, reply)
}

// clusterFile is the text of a cluster file. The steps edit its lines, as an operator does.
type clusterFile string

// replaceLine replaces the rest of each line from prefix on, where only indentation precedes prefix.
func (f clusterFile) replaceLine(prefix, replacement string) clusterFile {
	return clusterFile(regexp.MustCompile(`(?m)^( *)`+regexp.QuoteMeta(prefix)+`.*$`).ReplaceAllString(string(f), "${1}"+replacement))
}

func (f clusterFile) setKey(key string, value any) clusterFile {
	encoded, _ := json.Marshal(value) // Numbers and their lists always encode.
	return f.replaceLine(key+":", fmt.Sprintf("%s: %s", key, encoded))
}

func (f clusterFile) omitCommittee() clusterFile { return f.replaceLine("committee:", "") }

func convertIDs(ids []model.NodeID) (controllers []int) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		controllers = append(controllers, int(id))
	}
	return controllers
}

// parseEpoch returns the epoch that the file describes, without its StartSlot.
func (f clusterFile) parseEpoch() (Epoch, error) {
	parsed, err := config.ParseEdited([]byte(f))
	if err != nil {
		return Epoch{}, err
	}
	described := parsed.Cluster
	epoch := Epoch{Number: max(1, int(parsed.Epoch)), Cluster: described, Parameters: Parameters{
		Members: convertIDs(described.ListMembers()), MaxFaults: described.MaxFaults, ConfirmationCount: described.GetConfirmationCount(),
		MaxSetpointKilowatts: int64(described.MaxSetpointKilowatts), RetentionSlots: described.RetentionSlots,
	}}
	if parsed.OpenCommittee == nil {
		epoch.Acceptors = convertIDs(described.Committee)
	}
	return epoch, nil
}

type epochReply struct {
	Number    int         `json:"epoch"`
	StartSlot Slot        `json:"start_slot"`
	File      clusterFile `json:"cluster_file"`
}

// showConfiguration runs gridpact config show with flags.
func (c *cluster) showConfiguration(controller int, flags ...string) (file clusterFile, epoch Epoch) {
	var reply epochReply
	err := c.runClient(controller, &reply, append([]string{"config", "show"}, flags...)...)
	if err == nil {
		epoch, err = reply.File.parseEpoch()
	}
	if err != nil {
		c.addError("%v", err)
	}
	epoch.StartSlot = reply.StartSlot
	return reply.File, epoch
}

// recordNewEpochs appends the epochs that controller has in its log, and the record lacks.
func (i *injector) recordNewEpochs(controller int) {
	var reply struct{ Epochs []epochReply }
	if err := i.runClient(controller, &reply, "config", "log", "--after", fmt.Sprint(len(i.record.LaterEpochs)+1)); err != nil {
		i.addError("%v", err)
	}
	for _, entry := range reply.Epochs {
		_, epoch := i.showConfiguration(controller, "--epoch", fmt.Sprint(entry.Number))
		i.record.LaterEpochs = append(i.record.LaterEpochs, epoch)
	}
}

// saveFile returns a new path, so that gridpact takes each file for that of another operator.
func (c *cluster) saveFile(file clusterFile) string {
	path := filepath.Join(c.options.outputDirectory, fmt.Sprintf("edited-%d.yaml", c.fileSequence.Add(1)))
	if err := os.WriteFile(path, []byte(file), 0o644); err != nil {
		c.addError("%v", err)
	}
	return path
}

// applyFile runs gridpact config apply at origins[0], and records the change. With a second origin, it repeats a failed command there until changeLimit.
func (c *cluster) applyFile(kind ChangeKind, file clusterFile, origins ...int) Change {
	described, err := file.parseEpoch()
	if err != nil && kind != changeMistaken {
		c.addError("parse an edited cluster file: %v", err)
	}
	var reply epochReply
	arguments := []string{"config", "apply", c.saveFile(file), fmt.Sprint("--dry-run=", kind == changeDryRun)}
	change := Change{Kind: kind, BaseEpoch: described.Number, Parameters: described.Parameters, Sent: getNow()}
	err = c.runClient(origins[0], &reply, arguments...)
	for err != nil && len(origins) > 1 && getNow() < change.Sent+changeLimit {
		time.Sleep(2 * slotLength)
		err = c.runClient(origins[1], &reply, arguments...)
	}
	if err != nil {
		change.Failure = err.Error()
	}
	change.Received, change.EpochNumber, change.StartSlot = getNow(), reply.Number, reply.StartSlot
	c.addChange(change)
	return change
}

func (c *cluster) addChange(change Change) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Changes = append(c.record.Changes, change)
}

// changeConfiguration applies a file that must come into force.
func (i *injector) changeConfiguration(file clusterFile, origins ...int) Change {
	defer i.recordNewEpochs(origins[len(origins)-1])
	return i.applyFile(changeRequired, file, origins...)
}
