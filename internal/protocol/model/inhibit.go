package model

// InhibitKnowledge says how far a site knows its inhibits.
type InhibitKnowledge uint8

const (
	// InhibitsKnown lets the site command every feeder that is not inhibited.
	InhibitsKnown InhibitKnowledge = iota
	// InhibitsUnread keeps the site from giving any command, until it has read the cluster's register.
	InhibitsUnread
	// InhibitsLost treats the site or some feeders as inhibited until an operator confirms them, because neither the
	// site's file nor the register has their states.
	InhibitsLost
)

// InhibitChange is an operator's command. It sets or ends the inhibit of the whole site,
// or else of the feeder at Point.
type InhibitChange struct {
	IsForSite bool
	Point     uint8
	IsOn      bool
	// ConfirmsLoss, in place of the end of the site's inhibit,
	// is the operator's statement that no lost inhibit is needed.
	// It ends no known one.
	ConfirmsLoss bool
}

// InhibitTicket names an InhibitChange within the process that has accepted it.
type InhibitTicket struct{ Sequence, FileVersion uint64 }

// InhibitOutcome is the progress of an InhibitChange, which is in force from the start.
type InhibitOutcome uint8

const (
	// InhibitUnstored waits for the site's disk.
	InhibitUnstored InhibitOutcome = iota
	// InhibitUnregistered waits for a slot to decide the change.
	InhibitUnregistered
	// InhibitConfirmed outlasts a restart, and the loss of the site's disk.
	InhibitConfirmed
	// InhibitVoided is never confirmed, because the site's feeders have changed meanwhile.
	InhibitVoided
)

// File names a file whose contents only the engine interprets.
type File uint8

const (
	// FileInhibits has the inhibits of the controller's site.
	FileInhibits File = iota
	// FileRegister has an acceptor's snapshots of the register of inhibits.
	FileRegister
	// FileCount is the number of files.
	FileCount
)

// FileWrite replaces the contents of File atomically. Contents is immutable.
type FileWrite struct {
	File     File
	Version  uint64
	Contents []byte
}
