package client_test

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/client"
)

// This proposes 120,000 kW for 40 slots, and prints each output that the controller applies.
func Example() {
	controller, err := client.New("127.0.0.1:12000", client.Options{})
	if err != nil {
		fmt.Println(err)
		return
	}
	defer controller.Close()
	ctx := context.Background()
	if _, err := controller.SetProposal(ctx, 120_000, 40); err != nil {
		fmt.Println(err)
		return
	}
	err = controller.WatchEvents(ctx, client.WatchOptions{}, func(event client.Event) error {
		if event.Type == client.EventApplied {
			fmt.Println(event.Slot, *event.SetpointKilowatts)
		}
		return nil
	})
	fmt.Println(err)
}
