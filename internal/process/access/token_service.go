package access

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

const tokenCallTimeout = 10 * time.Second

// TokenService implements pbconnect.TokenServiceHandler on a node.
type TokenService struct {
	ConfigStore *configstore.Store
	// File is nil without TLS.
	File *security.TokenStore
	// SaveCheckpoint makes a state survive a restore.
	SaveCheckpoint func(context.Context, *cluster.State) error
}

var errNoTLS = series.Errorf(series.CodeInvalid, "the cluster accepts requests without a token; start its servers with --tls-dir and --tokens-file")

// CreateToken stores a token in the config store.
func (s *TokenService) CreateToken(ctx context.Context, request *pb.CreateTokenRequest) (*pb.CreateTokenResponse, error) {
	if s.File == nil {
		return nil, errNoTLS
	}
	token := request.Token.ToToken()
	if err := token.Validate(); err != nil {
		return nil, series.Errorf(series.CodeInvalid, "%v", err)
	}
	if token.IsExpired(time.Now()) {
		return nil, series.Errorf(series.CodeInvalid, "token %q expires at %s, which has passed on the node", token.Name, token.ExpiresAt.Format(time.RFC3339))
	}
	return &pb.CreateTokenResponse{}, s.commitChange(ctx, refuseRevokedCaller(ctx, cluster.CreateToken(token, s.File.ListTokens())))
}

// RevokeToken ends a token of the config store or of any tokens file.
func (s *TokenService) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	tokens, err := s.ListTokens(ctx, nil)
	if err != nil {
		return nil, err
	}
	isRequested := func(token *pb.Token) bool { return token.Name == request.Name && token.Sha256 == request.Sha256 }
	if !slices.ContainsFunc(tokens.Tokens, isRequested) && !s.ConfigStore.Snapshot().Tokens.IsRevoked[request.Sha256] {
		return nil, series.Errorf(series.CodeUnavailable, "this node does not know token %.64q; the tokens files of the nodes may differ", request.Name)
	}
	decide := cluster.RevokeToken(request.Sha256)
	if request.Sha256 != getTokenDigest(ctx) {
		decide = refuseRevokedCaller(ctx, decide)
	}
	return &pb.RevokeTokenResponse{}, s.commitChange(ctx, decide)
}

// refuseRevokedCaller checks the caller's token in the state that decide changes. A paused or cut-off node admits it by an older one.
func refuseRevokedCaller(ctx context.Context, decide cluster.Decision) cluster.Decision {
	digest := getTokenDigest(ctx)
	return func(state *cluster.State) ([]cluster.Step, error) {
		if state.Tokens.IsRevoked[digest] {
			return nil, errUnknownToken
		}
		return decide(state)
	}
}

func (s *TokenService) commitChange(ctx context.Context, decide cluster.Decision) error {
	ctx, cancel := context.WithTimeout(ctx, tokenCallTimeout)
	defer cancel()
	state, err := s.ConfigStore.Update(ctx, decide)
	if err != nil {
		return series.AsError(err)
	}
	return s.saveChanges(ctx, state)
}

func (s *TokenService) saveChanges(ctx context.Context, state *cluster.State) error {
	if err := s.SaveCheckpoint(ctx, state); err != nil {
		return series.Errorf(series.CodeUnavailable, "the change has taken effect, but a restore could undo it; repeat the call: %v", err)
	}
	return nil
}

// ListTokens returns the tokens of the config store and of this node's file, in the order of their names.
func (s *TokenService) ListTokens(ctx context.Context, request *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	if s.File == nil {
		return nil, errNoTLS
	}
	ctx, cancel := context.WithTimeout(ctx, tokenCallTimeout)
	defer cancel()
	state, err := s.ConfigStore.ReadState(ctx)
	if err != nil {
		return nil, series.AsError(err)
	}
	if request.GetSavesCheckpoint() {
		if err := s.saveChanges(ctx, state); err != nil {
			return nil, err
		}
	}
	response := new(pb.ListTokensResponse)
	for _, token := range state.Tokens.ByDigest {
		response.Tokens = append(response.Tokens, pb.NewToken(token))
	}
	for _, token := range s.File.ListTokens() {
		message := pb.NewToken(token)
		message.IsInFile, message.IsRevoked = true, state.Tokens.IsRevoked[token.SHA256]
		response.Tokens = append(response.Tokens, message)
	}
	slices.SortFunc(response.Tokens, func(a, b *pb.Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Sha256, b.Sha256)) })
	return response, nil
}
