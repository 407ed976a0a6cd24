package client

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// The methods of this file are for the commands of this module, and are not part of the stable interface. They need the scope admin.

// CreateToken stores a result of security.NewToken in the cluster.
func (c *Client) CreateToken(ctx context.Context, token security.Token) error {
	_, err := callTokenService(ctx, c, pbconnect.TokenServiceClient.CreateToken, &pb.CreateTokenRequest{Token: pb.NewToken(token)})
	return err
}

// ListTokens returns the tokens of the cluster, and those in the tokens file of one node.
func (c *Client) ListTokens(ctx context.Context) ([]*pb.Token, error) {
	response, err := callTokenService(ctx, c, pbconnect.TokenServiceClient.ListTokens, &pb.ListTokensRequest{})
	return response.GetTokens(), err
}

// RevokeToken revokes each listed token called name.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	tokens, err := c.ListTokens(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(tokens, func(token *pb.Token) bool { return token.Name == name }) {
		// An earlier call may have revoked it, and then failed to save a checkpoint.
		if _, err := callTokenService(ctx, c, pbconnect.TokenServiceClient.ListTokens, &pb.ListTokensRequest{SavesCheckpoint: true}); err != nil {
			return err
		}
		return series.Errorf(series.CodeNotFound, "the cluster has no token with name=%.64q", name)
	}
	for _, token := range tokens {
		if token.Name != name {
			continue
		}
		request := &pb.RevokeTokenRequest{Name: name, Sha256: token.Sha256}
		if _, err = callTokenService(ctx, c, pbconnect.TokenServiceClient.RevokeToken, request); err != nil {
			break
		}
	}
	return err
}

func callTokenService[Request, Response any](ctx context.Context, c *Client,
	method func(pbconnect.TokenServiceClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callServiceOnAnyNode(ctx, c, int(rand.Int32()), pbconnect.NewTokenServiceClient, method, request)
}
