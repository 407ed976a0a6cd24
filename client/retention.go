package client

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

const setRetentionTimeout = 30 * time.Second

// SetRetention is SetRetentionRule for the empty prefix, without statistics. A retention
// of 0 removes all rules, and so keeps all points. Status reports the present value.
func (c *Client) SetRetention(ctx context.Context, retention time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, setRetentionTimeout)
	defer cancel()
	newRequest := func(ticket *pb.CallTicket) *pb.SetRetentionRequest {
		return &pb.SetRetentionRequest{Retention: int64(retention), Ticket: ticket}
	}
	_, err := callWithTickets(ctx, c, 0, pbconnect.NewStorageServiceClient, pbconnect.StorageServiceClient.SetRetention, newRequest)
	return err
}

// SetRetentionRule makes the cluster permanently delete what is older than rule permits. It replaces the
// rule of the same prefix. Once it returns nil, that deletes nothing more. Status lists the rules.
func (c *Client) SetRetentionRule(ctx context.Context, rule series.RetentionRule) error {
	return c.changeRetentionRule(ctx, rule, false)
}

// RemoveRetentionRule removes the rule of prefix, if there is one. That of a shorter prefix then applies to its streams, and can delete more.
func (c *Client) RemoveRetentionRule(ctx context.Context, prefix string) error {
	return c.changeRetentionRule(ctx, series.RetentionRule{Prefix: prefix}, true)
}

func (c *Client) changeRetentionRule(ctx context.Context, rule series.RetentionRule, isRemoved bool) error {
	if err := rule.Validate(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setRetentionTimeout)
	defer cancel()
	newRequest := func(ticket *pb.CallTicket) *pb.ChangeRetentionRuleRequest {
		return &pb.ChangeRetentionRuleRequest{Rule: pb.NewRetentionRule(rule), RemovesRule: isRemoved, Ticket: ticket}
	}
	_, err := callWithTickets(ctx, c, 0, pbconnect.NewStorageServiceClient, pbconnect.StorageServiceClient.ChangeRetentionRule, newRequest)
	return err
}

// PreviewRetentionRule returns what SetRetentionRule would delete now, or with isRemoved, RemoveRetentionRule of rule.Prefix. It flushes all nodes.
func (c *Client) PreviewRetentionRule(ctx context.Context, rule series.RetentionRule, isRemoved bool) (series.RetentionPreview, error) {
	if err := rule.Validate(); err != nil {
		return series.RetentionPreview{}, err
	}
	request := &pb.PreviewRetentionRequest{Rule: pb.NewRetentionRule(rule), RemovesRule: isRemoved}
	response, err := callAnyNode(ctx, c, 0, pbconnect.StorageServiceClient.PreviewRetention, request)
	if err != nil {
		return series.RetentionPreview{}, err
	}
	return response.ToSeries(), nil
}

// WithExpiryObserver returns a Client that calls observe when a result lacks data of a stream, because a retention rule has removed some
// before end. That costs no further read. observe is called before the result is returned, possibly concurrently and repeatedly.
// Its queries then return the remaining data. By default, a query that has no warnings fails with series.CodeInvalid, or logs the expiry if it has no start.
// The result shares the connections of c, and is closed with c.
func (c *Client) WithExpiryObserver(observe func(id series.StreamID, end int64)) *Client {
	view := *c
	view.reader.ObserveExpiry = observe
	return &view
}
