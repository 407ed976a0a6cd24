package main

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

type attestCommand struct {
	Replica     string               `arg:"" help:"The address (HOST:PORT) of the journal replica. If its disk lacks a write that it acknowledged, that write can be lost."`
	Credentials security.ClientFlags `embed:""`
}

func (c *attestCommand) Run(ctx context.Context) error {
	tlsConfig, token, err := c.Credentials.Load()
	if err != nil {
		return err
	}
	response, err := transport.NewClient(transport.NewDialer(tlsConfig, token), c.Replica, pbconnect.NewJournalServiceClient).Attest(ctx, &pb.AttestRequest{})
	if err != nil {
		return fmt.Errorf("attest replica %s: %w", c.Replica, transport.FromRPCError(err))
	}
	fmt.Printf("Replica %s now votes on %d more journals.\n", c.Replica, response.JournalCount)
	return nil
}
