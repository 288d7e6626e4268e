# Assurances name a page's nonce

2027-01-10. In force. It replaces the dated assurances of [one-connection-a-member](one-connection-a-member.md). Today's page sends its nonce [with its request for the opening](one-server-proves-the-opening.md), and presumes nothing.

## The problem

A page on a roll of over 2,000 asks one server, which must bring T + 1 servers' word that the round is open. That word was signed every 2 s, and judged by its date. So one liar could hide a withdrawal or an abort for 20 s,
and for as long as it liked from a device whose clock was slow. 0.5.0 had no such gap, since its page asked T + 1 servers itself. The earlier entry says "we know no cure that needs no second server". There is one.

Reading the page showed a second fault, which needed no liar. A look-up that brings a receipt brings no assurances, and a receipt stays valid when its round is aborted.
So a member who had voted, and opened the old page in another browser, was told that they had voted. The page then rested for 1 to 20 minutes, while the correction ran without them.

## Options

| | what one liar can hide | cost | |
|---|---|---|---|
| Sign every 0.5 s, and accept 3 s | 3 s, plus the device's error | Each device that is over 2 s off needs T + 1 connections | not built |
| Take only those dated after the page was opened | the device's error | the same | not built |
| The static host serves the latest | what its cache holds | It must be fed all the time | not built |
| **The page sends a nonce, and T + 1 servers sign a tree of nonces,** as Roughtime does | nothing that was final when the page asked | A look-up takes the nodes' round trip, and up to 50 ms, longer | **built** |

A server sends one root at most every 50 ms, and none while nobody asks. So it signs at most 180 a second for nine servers, whatever the crowd, and checks only the first T answers to each of its own.
Challenges overlap, so a lost one fails only its own look-ups, after 2 s. The page's path is checked by the code that checks a receipt's.

The dates stay, for another purpose. One of them is an honest server's, so a ballot hurries by it. A device that is over 20 s off asks T + 1 servers, and learns the time.

For the receipt, the page asks T + 1 servers for the latest round before it shows one. Only members who come back on another device pay for that.

## What is left

- An honest server that is behind, and does not yet know it, signs too. It takes T liars and one such server, or one liar and T of them. Asking T + 1 servers has the same limit, except that here the liar chooses them.
- Nothing that happens after the review's look-up is shown before Cast. In 0.5.0 that moment was the link's opening, which is earlier.
- The blank ballot of an ended round is shown until the review. That is the price of one connection.
- A device that is up to 20 s slow can be left to count down by its own clock, and says so.
- After 5 s with no verdict the review offers Cast, with a warning, and the page signs on the proof of the opening alone. We thought of waiting for the assurances.
  But a ballot for an ended round is only refused, while one that waits in an overload can be lost.

## Tests

The browser tests used to replay assurances that were 21 s old. They now replay a whole true answer to a device that shows the very moment of that answer. A new one opens the old page with a used code after a correction.
No test holds the lab to a real browser for the connection that a page opens before the opening: the lab's clock cannot be set. Chromium's request is asserted alone.
