package statetransfer

import "fmt"

// CheckResume returns an error while a resume could start a second cluster: the cluster has run, but no controller that
// answers has data, and too many are silent for any certificate. That is the state of sites that no change has added
// yet, because members do not answer them. A cluster that has lost all disks could apply no setpoint in it either.
func (t *Transfer) CheckResume() error {
	if t.read == nil || !t.log.HasClusterRun() || t.log.GetDiskStatus().HasData {
		return nil
	}
	cluster := t.read.term.Cluster
	if silentCount := cluster.CountMembers() - len(t.read.hasAnswered); silentCount > cluster.MaxExcluded {
		return fmt.Errorf("no reachable controller has data, and %d have not answered, expected at most max_excluded=%d. "+
			"If this site is new, add it with `gridpact config apply` at a member. Otherwise start or reconnect the others",
			silentCount, cluster.MaxExcluded)
	}
	return nil
}
