package dnp3

import (
	"sync"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// maxAssociationCount bounds associationTable. Beyond it all are forgotten, so each master sees a restart at its next
// connection, and sets its association up again.
const maxAssociationCount = 1024

// associationKey identifies a master across its connections.
type associationKey struct {
	clientName  string
	linkAddress int
}

// association is what a master sets up once after each restart. It need not repeat that when it reconnects.
type association struct {
	isRestartCleared, isNullResponseConfirmed bool
	unsolicitedBlocks                         fieldbus.BlockSet
}

// associationTable is safe for concurrent use. The zero value is empty.
type associationTable struct {
	mutex   sync.Mutex
	entries map[associationKey]association
}

func (t *associationTable) getAssociation(key associationKey) association {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[key]
}

func (t *associationTable) updateAssociation(key associationKey, update func(*association)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.entries[key]
	if t.entries == nil || !found && len(t.entries) == maxAssociationCount {
		t.entries = map[associationKey]association{}
	}
	update(&entry)
	t.entries[key] = entry
}
