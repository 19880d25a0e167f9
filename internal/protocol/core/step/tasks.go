package step

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// TaskKind says what a Task computes.
type TaskKind uint8

// The computations whose time grows with the cluster.
const (
	// TaskEncode compresses a configuration for a peer, and TaskDecode reads one that a peer has sent.
	TaskEncode TaskKind = iota
	TaskDecode
	// TaskTopology builds the topology of a configuration with its first tree, and TaskTree the tree of a rotation.
	TaskTopology
	TaskTree
	TaskKindCount
)

// Task is a computation that would block the event loop for too long. The driver calls Run on any goroutine, and
// then passes the task to the engine. Tasks can run concurrently, and end in any order.
type Task struct {
	Kind TaskKind
	// Run reads only immutable data. It returns the configuration that a TaskDecode has read, and else nil.
	// The driver can decode the attachment of that before an event names it.
	Run func() *model.Configuration
	// Finish applies the result. Only the engine calls it.
	Finish func()
}

// StartTask starts a task that returns no configuration.
func (c *Context) StartTask(kind TaskKind, run, finish func()) {
	c.Effects.Tasks = append(c.Effects.Tasks, Task{Kind: kind, Finish: finish, Run: func() *model.Configuration {
		run()
		return nil
	}})
}
