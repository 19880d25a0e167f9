package backend

import (
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/groups"
)

// ConvertLevels names the groups of levels, which belong to cluster. It returns nil if there are none.
func ConvertLevels(cluster *model.Cluster, levels model.GroupLevels) (converted []client.GroupLevel) {
	for id, kilowatts := range levels.ListLevels() {
		converted = append(converted, NewGroupLevel(cluster, id, kilowatts))
	}
	return converted
}

// NewGroupLevel names the level of the group id of cluster.
func NewGroupLevel(cluster *model.Cluster, id model.GroupID, kilowatts uint32) client.GroupLevel {
	return client.GroupLevel{ID: int(id), Name: GetGroupName(cluster, id), Kilowatts: int64(kilowatts)}
}

// NewAuditedCommand adds the names that command refers to.
func (c *Configuration) NewAuditedCommand(command model.Command) auditlog.Command {
	audited := auditlog.Command{Command: command, TargetName: c.GetName(command.Target)}
	for id := range command.Group.Groups.ListIDs() {
		audited.GroupNames = append(audited.GroupNames, GetGroupName(&c.Cluster, id))
	}
	return audited
}

// GetGroupName returns "#ID" for a group that cluster lacks.
func GetGroupName(cluster *model.Cluster, id model.GroupID) string {
	if group := cluster.GetGroup(id); group != nil {
		return group.Name
	}
	return fmt.Sprint("#", id)
}

// CheckRaise returns the error with which the configuration forbids this controller to raise the group id to amount.
func (c *Configuration) CheckRaise(id model.GroupID, amount model.Amount) error {
	return groups.CheckRaise(&c.Cluster, c.ID, id, amount)
}
