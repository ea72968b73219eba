package api

import "time"

// The endpoints for blocking users.
const (
	ListBlocks  Endpoint[Empty, Blocks]       = "GET /api/v1/blocks"
	BlockUser   Endpoint[UserRequest, Result] = "POST /api/v1/blocks/add"
	UnblockUser Endpoint[UserRequest, Result] = "POST /api/v1/blocks/remove"
)

// UserRequest names a user: an account name in any domain, DOMAIN\name, or a SID.
type UserRequest struct {
	User string `json:"user"`
}

// Blocks is the answering site's list of blocked users.
type Blocks struct {
	Users []BlockedUser `json:"users"`
	// UnconfirmedSites lists the sites that have not reported that they enforce this list.
	UnconfirmedSites []string `json:"unconfirmed_sites"`
}

// BlockedUser says when and from which site a user was blocked.
type BlockedUser struct {
	User string    `json:"user"`
	Time time.Time `json:"time"`
	Site string    `json:"site"`
	// MatchedUser is a local user, or one who has logged on at some site, whom User matches. It is empty if there is none.
	MatchedUser string `json:"matched_user"`
}
