package launcher

import (
	"context"
	"sync"
)

// startTasks runs each task on a goroutine. The returned function cancels them and waits; it can be called repeatedly.
func startTasks(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}
