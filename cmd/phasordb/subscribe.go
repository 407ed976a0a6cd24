package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/events"
	"github.com/phasordb/phasordb/internal/gateway/export"
)

type subscribeCommand struct {
	streamFlags
	All    bool   `help:"Select all streams."`
	Cursor string `help:"Resume after the line that had this cursor."`
}

// Help implements kong.HelpProvider.
func (*subscribeCommand) Help() string {
	return `It prints one JSON object on each line, until it is interrupted:

	{"event":"start","cursor":"..."}
	{"event":"write","cursor":"...","streams":[{"name":"a/b","times":[1],"values":[2.5]}]}
	{"event":"delete","cursor":"...","streams":[{"name":"a/b","start":0,"end":2}]}
	{"event":"progress","cursor":"..."}`
}

func (c *subscribeCommand) Run(ctx context.Context) error {
	parameters := c.buildParameters("cursor", c.Cursor)
	if c.All {
		parameters.Set("prefix", c.Prefix)
	}
	err := c.withClient(ctx, func(connection *client.Client) error {
		return export.Subscribe(ctx, connection, parameters, &eventLines{Writer: bufio.NewWriter(os.Stdout)})
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// progressLineInterval is the time without a line after which the cursor is printed alone.
const progressLineInterval = time.Second

// eventLines prints events as JSON Lines.
type eventLines struct {
	*bufio.Writer
	printedAt time.Time
}

func (l *eventLines) WriteEvent(event events.Event) error {
	kind, members := "write", []byte("}")
	switch {
	case len(event.Data) > 0:
		members = append([]byte(","), event.Data[1:]...)
		if event.IsDeletion {
			kind = "delete"
		}
	case l.printedAt.IsZero():
		kind = "start"
	case time.Since(l.printedAt) >= progressLineInterval:
		kind = "progress"
	default:
		return nil
	}
	l.printedAt = time.Now()
	_, err := fmt.Fprintf(l, "{\"event\":%q,\"cursor\":%q%s\n", kind, event.Cursor, members)
	return err
}
